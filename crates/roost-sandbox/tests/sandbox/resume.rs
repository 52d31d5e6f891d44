//! A restored TypeScript app opens only once it has reconciled, or its operator has accepted repeats.

use serde_json::Value;

use crate::deployment::{Cluster, until};

fn app_with(more_methods: &str) -> String {
    format!(
        r#"
        import {{ app, callback, cell, effect, read, Refusal, t, write }} from "roost-sdk";
        const undo = effect({{ name: "undo", args: {{ since: t.int() }}, returns: t.int() }}, async (it) => it.since);
        class Books {{
          undone = cell(t.int(), 0);
          note = write({{ args: {{ since: t.int() }} }}, ({{ since }}) => this.undone.set(since));
          since = read({{}}, () => this.undone.get());
          onUndone = callback({{ outcome: t.int() }}, ({{ outcome }}, turn) => {{
            if (!outcome.ok) return;
            this.undone.set(outcome.value);
            turn.send(Books, "main").note({{ since: outcome.value }});
          }});
          {more_methods}
        }}
        export default app({{ classes: {{ books: Books }}, effects: [undo] }});
        "#
    )
}

const AFTER_RESTORE: &str = r#"
    afterRestore = write(
      { args: { since: t.int(), word: t.optional(t.string()) }, returns: t.boolean(), allow: "internal" },
      ({ since, word }, turn) => {
        if (word !== "please") throw new Refusal("rude", "say please");
        if (this.undone.get() === 0) {
          this.undone.set(-1);
          turn.run(undo, { since }, this.onUndone);
        }
        return this.undone.get() > 0;
      },
    );
"#;

#[tokio::test]
async fn an_app_with_effects_stays_shut_until_its_after_restore_succeeds() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&app_with(""), &[]).await.unwrap();
    let file = new.path("export").display().to_string();
    old.run(&["export", &file]).await.unwrap();
    old.stop().await;
    let stage = async || {
        let status: Value =
            serde_json::from_str(&new.run(&["status", "--json"]).await.unwrap()).unwrap();
        status["restored"]["default"].clone()
    };

    new.run(&["import", &file]).await.unwrap();
    let refusal = new.run(&["resume"]).await.unwrap_err();
    assert!(refusal.contains("(undo)") && refusal.contains("--accept-repeats"), "{refusal}");
    let shut = stage().await;
    assert_eq!(shut["stage"], "shut");

    new.deploy(&app_with(AFTER_RESTORE), &[]).await.unwrap();
    let refusal = new.run(&["resume", "--accept-repeats"]).await.unwrap_err();
    assert!(refusal.contains("say please"), "{refusal}");
    assert_eq!(stage().await["stage"], "reconciling");

    new.run(&["resume", "--args", r#"{"word": "please"}"#]).await.unwrap();
    let books = new.client.object("books", "main");
    until("the books have heard", async || {
        books.read::<Value>("since", &()).await.unwrap().result == shut["since"]
    })
    .await;
    new.stop().await;
}
