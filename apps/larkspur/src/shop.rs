//! The shop's edge handlers: its page, and what the page needs beyond calls of objects.

use std::future::ready;

use roost_sdk::edge::{self, Edge, Problem, Response, Route};
use roost_sdk::{App, Class, data};

use crate::checkout::SEAT_PRICE_CENTS;
use crate::queue::Queue;
use crate::seatmap::{Counts, SeatMap};

/// The script is built from `web/src` and committed, so that building Roost needs no Node.
const PAGE: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/shop.css", "text/css; charset=utf-8", include_str!("../web/shop.css")),
    ("/shop.js", "text/javascript; charset=utf-8", include_str!("../web/dist/shop.js")),
];

pub fn with_routes(mut app: App, takes_cards: bool) -> App {
    for (path, content_type, text) in PAGE {
        let file = move |_| ready(Ok(edge::respond(content_type, text)));
        app = app.with_route(Route::get(path).public(), file);
    }
    let opening =
        Route::post("/shop/sales/{sale}").self_contained().body::<Opening>().returns::<Counts>();
    app.with_route(Route::get("/shop/terms").public().returns::<Terms>(), move |_| {
        let (seat_price_cents, has_view) = (SEAT_PRICE_CENTS, true);
        ready(Ok(edge::json(&Terms { takes_cards, seat_price_cents, has_view })))
    })
    .with_route(opening.doc("Puts a hall on sale. It may be repeated."), open_sale)
}

#[data]
struct Terms {
    takes_cards: bool,
    seat_price_cents: u64,
    /// Always true. The page of release 0.4 asks for each seat alone without it.
    has_view: bool,
}

#[data]
struct Opening {
    seats: u64,
    admitted_per_second: u64,
}

/// Puts a hall on sale and answers with its counts. A repeat finishes what a failure left undone,
/// and keeps any pace that has been set since.
async fn open_sale(edge: Edge) -> Result<Response, Problem> {
    let (sale, opening) = (edge.parameter("sale"), edge.body::<Opening>()?);
    let create = SeatMap::CALL.create_guarded(opening.seats);
    let pace = match edge.call(sale, create).each_time().await {
        Ok(()) => Queue::CALL.pace(opening.admitted_per_second),
        Err(problem) if problem.code == "exists" => {
            Queue::CALL.first_pace(opening.admitted_per_second)
        }
        Err(problem) => return Err(problem),
    };
    edge.call(sale, pace).each_time().await?;
    Ok(edge::json(&edge.call(sale, SeatMap::CALL.counts()).await?))
}
