//! The SDK's promises, told through small classes.

mod answers;
mod callers;
mod describing;
mod edge;
mod failed_work;
mod inherited_data;
mod json_features;
mod known_bugs;
mod lacking_members;
mod lifetime;
mod live;
mod member_paths;
mod members_and_nulls;
mod passed_values;
mod released_types;
mod returning_members;
mod rewrites;
mod rollbacks;
mod shape_details;
mod shapes;
mod tables;
mod turns;
mod unreadable_values;
mod untagged_enums;
mod waiting_work;
