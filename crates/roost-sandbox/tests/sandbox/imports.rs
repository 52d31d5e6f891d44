//! An import that succeeds has brought each app of its file, and a dry run tells whether it would.

use crate::deployment::Cluster;

fn app_with(class: &str) -> String {
    format!(
        r#"
        import {{ app, cell, t, write }} from "roost-sdk";
        class Tally {{
          count = cell(t.int(), 0);
          add = write({{}}, () => this.count.update((it) => it + 1));
        }}
        export default app({{ classes: {{ {class}: Tally }} }});
        "#
    )
}

#[tokio::test]
async fn an_import_and_its_dry_run_fail_until_every_app_can_be_deployed() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.run(&["tenant", "set", "acme"]).await.unwrap();
    old.deploy(&app_with("wallet"), &["--tenant", "acme"]).await.unwrap();
    old.deploy(&app_with("register"), &[]).await.unwrap();
    let file = new.path("export").display().to_string();
    old.run(&["export", &file]).await.unwrap();
    old.stop().await;

    let both_fail_with = async |reason| {
        for line in [&["import", &file, "--dry-run"][..], &["import", &file]] {
            let error = new.run(line).await.unwrap_err();
            assert!(error.contains(reason), "{error}");
        }
    };
    both_fail_with("lacks: acme").await;
    new.run(&["tenant", "set", "acme"]).await.unwrap();
    let register = new.client.object("register", "r");
    register.call::<()>("put", &serde_json::json!({"value": 1})).await.unwrap();
    both_fail_with("default/register/r exists").await;
    let has_wallets = async || new.run(&["export", "-"]).await.unwrap().contains("wallet");
    assert!(!has_wallets().await);

    register.delete().await.unwrap();
    new.run(&["import", &file, "--dry-run"]).await.unwrap();
    assert!(!has_wallets().await);
    new.run(&["import", &file]).await.unwrap();
    assert!(has_wallets().await);
    assert_eq!(register.call::<u64>("add", &()).await.unwrap().result, 1);
    new.stop().await;
}
