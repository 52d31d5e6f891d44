//! The SDK's promises, told through small classes.

mod answers;
mod callers;
mod closing;
mod copies;
mod describing;
mod edge;
mod failed_work;
mod flattened_maps;
mod flattened_options;
mod ignored_members;
mod inherited_data;
mod json_features;
mod known_bugs;
mod lacking_members;
mod lifetime;
mod list_marks;
mod live;
// With `arbitrary_precision`, a `Value` keeps every digit.
#[cfg(not(feature = "test-json-features"))]
mod long_numbers;
mod member_paths;
mod members_and_nulls;
mod misread_work;
mod narrower_types;
mod opaque_members;
mod passed_values;
mod refused_sends;
mod released_types;
mod removed_hooks;
mod returning_members;
mod rewrites;
mod rollbacks;
mod route_terms;
mod shape_details;
mod shapes;
mod skipped_members;
mod tables;
mod turns;
mod unreadable_values;
mod unseen_stores;
mod untagged_enums;
mod waiting_work;
