//! The server's guards and its JSON, over real connections.

mod support;

use keybraid_core::NodeId;
use keybraid_dashboard::Dashboard;
use keybraid_model::LinkFault;
use serde_json::json;
use support::Ring;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const CUT: &str = r#"{"ends":["n0","n1"],"fault":"cut"}"#;

struct Server {
    ring: Ring,
    address: String,
    host: String,
    token: String,
}

impl Server {
    fn start(nodes: usize) -> Self {
        let (ring, dashboard) = (Ring::new(nodes), Dashboard::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let url = dashboard.url();
        let (address, token) = url.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
        tokio::spawn(dashboard.serve(ring.clone()));
        let (host, token) = (format!("Host: {address}"), format!("Authorization: Bearer {token}"));
        Self { ring, address: address.into(), host, token }
    }

    /// The status code and the whole reply.
    async fn send(&self, start: &str, headers: &[&str], body: &str) -> (u16, String) {
        let mut stream = TcpStream::connect(&self.address).await.unwrap();
        let (headers, length) = (headers.join("\r\n"), body.len());
        let fixed =
            format!("Connection: close\r\nContent-Type: application/json\r\nContent-Length: {length}");
        stream
            .write_all(format!("{start} HTTP/1.1\r\n{headers}\r\n{fixed}\r\n\r\n{body}").as_bytes())
            .await
            .unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        (reply[9..12].parse().unwrap(), reply)
    }

    async fn json(&self, path: &str) -> serde_json::Value {
        let (_, reply) = self.send(&format!("GET {path}"), &[&self.host, &self.token], "").await;
        serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap()
    }
}

#[tokio::test]
async fn a_fault_needs_the_token_and_the_dashboards_own_page() {
    let server = Server::start(4);
    let (host, token) = (&*server.host, &*server.token);
    let refused: [(&[&str], u16); 7] = [
        (&[host], 401),
        (&[host, "Authorization: Bearer "], 401),
        (&[host, &token[..token.len() - 1]], 401),
        (&[host, token, "Origin: http://other.example"], 403),
        (&[host, token, "Origin: http://127.0.0.1:1"], 403),
        (&[host, token, "Origin: null"], 403),
        (&["Host: localhost.example", token, "Origin: http://localhost.example"], 403),
    ];
    for (headers, status) in refused {
        assert_eq!(server.send("POST /api/fault", headers, CUT).await.0, status, "{headers:?}");
    }
    assert_eq!(server.send("GET /api/fault", &[host, token], CUT).await.0, 405);
    assert_eq!(server.send("POST /api/fault", &[host, token], &(" ".repeat(4096) + CUT)).await.0, 413);
    assert_eq!(server.ring.state.lock().unwrap().fault, None);

    let tunnelled = ["Host: localhost:9000", token, "Origin: http://localhost:9000"];
    assert_eq!(server.send("POST /api/fault", &tunnelled, CUT).await.0, 200);
    assert_eq!(server.ring.state.lock().unwrap().fault, Some(LinkFault::Cut));
}

#[tokio::test]
async fn without_the_token_there_is_only_an_empty_page_that_cannot_be_framed() {
    let server = Server::start(4);
    let (status, page) = server.send("GET /", &[&server.host], "").await;
    assert_eq!(status, 200);
    assert!(page.contains("default-src 'self'") && page.contains("frame-ancestors 'none'"));
    for request in ["GET /api/overview", "GET /api/routes", "GET /api/applications?name=a"] {
        assert_eq!(server.send(request, &[&server.host], "").await.0, 401);
    }
    assert_eq!(server.ring.state.lock().unwrap().calls, 0);
}

#[tokio::test]
async fn routes_are_filtered_by_pair_or_link_and_capped() {
    let server = Server::start(1000);
    let all = server.json("/api/routes").await;
    assert_eq!((all["count"].as_u64(), all["first"].as_array().unwrap().len()), (Some(1000), 100));
    let pair = server.json("/api/routes?from=7&to=9").await;
    assert_eq!(pair["first"][0]["paths"], serde_json::json!([[[7, 8, 9], 64]]));
    assert_eq!(server.json("/api/routes?a=8&b=7").await["count"], 2);
    assert_eq!(server.json("/api/routes?from=7&to=8").await["count"], 0);
}

#[tokio::test]
async fn a_large_network_is_asked_and_judged_one_city_at_a_time() {
    let server = Server::start(400);
    server.ring.state.lock().unwrap().has_cities = true;
    server.ring.state.lock().unwrap().dead = Some(NodeId(150));
    let ask = async |city: &str| {
        server
            .send("GET /api/overview", &[&server.host, &server.token, &format!("Keybraid-City: {city}")], "")
            .await
    };

    let first = server.json("/api/overview").await;
    assert_eq!(
        server.ring.state.lock().unwrap().calls,
        2 * 100 + 256 + (44 + 128),
        "two rounds, which reach all 300 others"
    );
    assert_eq!((&first["troubles"], &first["going_without"]["wants"]), (&json!([]), &json!([])));

    let (_, reply) = ask("123").await;
    let second: serde_json::Value = serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
    let watched = (0..400).filter(|id| second["nodes"][id]["state"] != "elsewhere");
    assert_eq!(Vec::from_iter(watched), Vec::from_iter(95..195));
    assert_eq!(second["troubles"][0]["about"], json!(["n150"]));

    assert_eq!([ask("400").await.0, ask("west").await.0], [502, 400]);
}

#[tokio::test]
async fn a_city_counts_the_pairs_that_come_from_another() {
    let server = Server::start(400);
    server.ring.state.lock().unwrap().has_cities = true;
    server.ring.state.lock().unwrap().short = vec![NodeId(200), NodeId(394)];
    // The first city begins at 395, and each link carries two pairs.
    assert_eq!(server.json("/api/routes?a=396&b=397").await["count"], 2);
    let at_the_edge = server.json("/api/routes?a=395&b=396").await;
    assert_eq!([&at_the_edge["count"], &at_the_edge["hurt"]], [2, 1]);

    let overview = server.json("/api/overview").await;
    assert_eq!(
        overview["going_without"]["headline"],
        json!(["at-394 → at-396 is going without: short of key"])
    );
    let lasts_s = |site: &str| {
        let forecast = overview["forecasts"].as_array().unwrap().iter().find(|it| it["site"] == site);
        forecast.unwrap()["on_reserves_s"].as_f64().unwrap()
    };
    assert_eq!(lasts_s("n395"), lasts_s("n50"));
}

#[tokio::test]
async fn a_city_says_so_until_it_has_asked_all_of_a_continent() {
    let server = Server::start(2000);
    server.ring.state.lock().unwrap().has_cities = true;
    let warning = json!("Pairs from other cities are still being counted");
    assert!(server.json("/api/overview").await["warnings"].as_array().unwrap().contains(&warning));
    assert_eq!(server.ring.state.lock().unwrap().calls, 2 * (100 + 256));
}
