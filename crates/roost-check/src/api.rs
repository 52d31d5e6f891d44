//! Calls and replies as the built-in classes spell them. Names are numbers in quotes.

use std::collections::BTreeMap;

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer};

use crate::{Call, Class, Reply, Seat};

impl Class {
    pub const ALL: [Self; 6] =
        [Self::Register, Self::Log, Self::Queue, Self::Chat, Self::Cart, Self::SeatMap];

    pub fn name(self) -> &'static str {
        match self {
            Self::Register => "register",
            Self::Log => "log",
            Self::Queue => "queue",
            Self::Chat => "chat",
            Self::Cart => "cart",
            Self::SeatMap => "seatmap",
        }
    }
}

impl Call {
    /// The method's name, or `None` for a delete.
    pub fn method(&self) -> Option<&'static str> {
        Some(match self {
            Self::Delete => return None,
            Self::Put { .. } => "put",
            Self::Cas { .. } => "cas",
            Self::Get => "get",
            Self::Append { .. } => "append",
            Self::Read { .. } => "read",
            Self::Join { .. } => "join",
            Self::Admit { .. } => "admit",
            Self::Position { .. } => "position",
            Self::Post { .. } => "post",
            Self::Recent { .. } => "recent",
            Self::Add { .. } => "add",
            Self::Remove { .. } => "remove",
            Self::Items => "items",
            Self::Create { .. } => "create",
            Self::Hold { .. } => "hold",
            Self::Release { .. } => "release",
            Self::Buy { .. } => "buy",
            Self::Counts => "counts",
            Self::Seat { .. } => "seat",
        })
    }

    /// The arguments as JSON.
    pub fn args(&self) -> String {
        match self {
            Self::Delete | Self::Get | Self::Items | Self::Counts => "{}".to_owned(),
            Self::Put { value } | Self::Append { value } => format!(r#"{{"value":{value}}}"#),
            Self::Cas { expect: None, value } => format!(r#"{{"expect":null,"value":{value}}}"#),
            Self::Cas { expect: Some(expect), value } => {
                format!(r#"{{"expect":{expect},"value":{value}}}"#)
            }
            Self::Read { from, limit } => format!(r#"{{"from":{from},"limit":{limit}}}"#),
            Self::Join { buyer } | Self::Position { buyer } => format!(r#"{{"buyer":"{buyer}"}}"#),
            Self::Admit { count } => format!(r#"{{"count":{count}}}"#),
            Self::Post { user, text } => format!(r#"{{"user":"{user}","text":"{text}"}}"#),
            Self::Recent { limit } => format!(r#"{{"limit":{limit}}}"#),
            Self::Add { item, qty } => format!(r#"{{"item":"{item}","qty":{qty}}}"#),
            Self::Remove { item } => format!(r#"{{"item":"{item}"}}"#),
            Self::Create { seats } => format!(r#"{{"seats":{seats}}}"#),
            Self::Hold { buyer, seats, ttl_ms } => {
                format!(r#"{{"buyer":"{buyer}","seats":{seats:?},"ttl_ms":{ttl_ms}}}"#)
            }
            Self::Release { buyer, seats } | Self::Buy { buyer, seats } => {
                format!(r#"{{"buyer":"{buyer}","seats":{seats:?}}}"#)
            }
            Self::Seat { seat } => format!(r#"{{"seat":{seat}}}"#),
        }
    }

    /// Reads the JSON `result` of a successful call.
    pub fn parse_result(&self, json: &[u8]) -> serde_json::Result<Reply> {
        fn parse<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
            serde_json::from_slice(json)
        }
        Ok(match self {
            Self::Read { .. } => Reply::Values(parse(json)?),
            Self::Recent { .. } => {
                Reply::Values(parse::<Vec<Post>>(json)?.iter().map(|post| post.text.0).collect())
            }
            Self::Position { .. } => match parse(json)? {
                Some(Place { position, admitted, admitting }) => {
                    Reply::Place { position, admitted: admitted || admitting }
                }
                None => Reply::Null,
            },
            Self::Items => Reply::Items(parse::<BTreeMap<u64, u64>>(json)?),
            Self::Counts => Reply::Counts(parse(json)?),
            Self::Seat { .. } => Reply::Seat(match parse(json)? {
                SeatState::Free => Seat::Free,
                SeatState::Held { buyer } => Seat::Held { buyer: buyer.0 },
                SeatState::Sold { buyer } => Seat::Sold { buyer: buyer.0 },
            }),
            _ => parse::<Option<u64>>(json)?.map_or(Reply::Null, Reply::Number),
        })
    }
}

struct Name(u64);

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map(Self).map_err(D::Error::custom)
    }
}

#[derive(Deserialize)]
struct Post {
    text: Name,
}

#[derive(Deserialize)]
struct Place {
    position: u64,
    admitted: bool,
    /// The queue has admitted the buyer, but the hall that it guards has yet to hear.
    #[serde(default)]
    admitting: bool,
}

#[derive(Deserialize)]
#[serde(tag = "state", rename_all = "lowercase")]
enum SeatState {
    Free,
    Held { buyer: Name },
    Sold { buyer: Name },
}
