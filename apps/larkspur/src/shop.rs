//! The shop's edge handlers.

use roost_sdk::edge::{self, Edge, Problem, Response, Route};
use roost_sdk::serde_json::json;
use roost_sdk::{App, Class, data};

use crate::checkout::SEAT_PRICE_CENTS;
use crate::queue::Queue;
use crate::seatmap::SeatMap;

pub fn with_routes(app: App, takes_cards: bool) -> App {
    let terms = json!({"takes_cards": takes_cards, "seat_price_cents": SEAT_PRICE_CENTS});
    app.with_route(Route::post("/shop/sales/{sale}"), open_sale)
        .with_route(Route::get("/shop/terms").public(), move |_| {
            std::future::ready(Ok(edge::json(&terms)))
        })
}

#[data]
struct Opening {
    seats: u64,
    admitted_per_second: u64,
}

/// Puts a hall on sale and answers with its counts. A repeat finishes what a failure left undone.
async fn open_sale(edge: Edge) -> Result<Response, Problem> {
    let (sale, opening) = (edge.parameter("sale"), edge.body::<Opening>()?);
    match edge.call(sale, SeatMap::CALL.create(opening.seats)).await {
        Err(problem) if problem.code != "exists" => return Err(problem),
        _ => edge.call(sale, Queue::CALL.pace(opening.admitted_per_second)).await?,
    }
    Ok(edge::json(&edge.call(sale, SeatMap::CALL.counts()).await?))
}
