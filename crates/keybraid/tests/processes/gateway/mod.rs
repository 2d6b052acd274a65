//! Gateways to other operators, by ETSI GS QKD 020.

mod awkward;
mod catching_up;
mod counts;
mod drill;
mod ending;
mod enrolling;
mod extensions;
mod inward;
mod outward;
mod repeats;

use std::fmt::Write;

use keybraid_cluster::Options;
use keybraid_core::{MachineId, Side};

use crate::harness::{App, Net, PATIENCE};

/// `city` has the application `own`, and `border` the gateway that `foreign` is behind. Nothing is started.
fn operator(own: &str, foreign: &str, standby: bool) -> Net {
    let network = format!(
        "node = [
           {{ name = 'city', standby = {standby}, apps = ['{own}', 'unnamed', {{ name = 'wary', refuse_single_path = true }}, {{ name = 'shy', shielded = true }}] }},
           {{ name = 'border', standby = {standby}, apps = [
               {{ name = '{foreign}', behind = 'abroad', peers = ['{own}', 'wary', 'shy'] }},
               {{ name = 'third', behind = 'elsewhere', peers = ['{own}'] }},
           ] }},
           {{ name = 'north' }},
           {{ name = 'south' }},
         ]\n"
    );
    let link = |(a, b)| format!("[[link]]\nends = ['{a}', '{b}']\nkbps = 500.0\n");
    let links = [("city", "north"), ("city", "south"), ("border", "north"), ("border", "south")].map(link);
    Net::prepare(&(network + &links.concat()), Options::default())
}

/// Each of the border's machines is called at one of `own_ports`, and listens `shift` above that.
async fn start_gateway(
    net: &mut Net,
    (own_ports, shift): (&[u16], u16),
    peer: &Net,
    peer_ports: &[u16],
    more: &str,
) {
    let urls = Vec::from_iter(peer_ports.iter().map(|port| format!("https://127.0.0.1:{port}")));
    for (machine, port) in ["border", "border.standby"].into_iter().zip(own_ports) {
        let mut text = format!(
            "[[peer]]\nname = 'abroad'\nlisten = '127.0.0.1:{}'\nown_url = 'https://127.0.0.1:{port}'\n",
            port + shift
        );
        write!(
            text,
            "urls = {urls:?}\nca = {:?}\nmachines = ['border', 'border.standby']\n{more}",
            peer.layout().ca()
        )
        .unwrap();
        std::fs::write(net.layout().node(machine).config().with_file_name("gateway.toml"), text).unwrap();
    }
    net.cluster.start().unwrap();
    net.cluster.wait_ready(PATIENCE).await.unwrap();
    net.cluster.wait_for_key(PATIENCE).await.unwrap();
}

/// The application at each of `city`'s machines.
fn at_each_machine(net: &Net, name: &str) -> Vec<App> {
    let city = net.cluster.operator().unwrap().map.nodes[net.id("city").index()].clone();
    let own = || net.layout().application(name).read().unwrap().credentials().unwrap();
    [city.url]
        .into_iter()
        .chain(city.standby.map(|it| it.url))
        .map(|url| App::calling(&url, net.layout(), own()))
        .collect()
}

fn machine(net: &Net, name: &str) -> MachineId {
    match name.strip_suffix(".standby") {
        Some(node) => MachineId { node: net.id(node), side: Side::Second },
        None => net.id(name).into(),
    }
}

fn replace_disk(net: &mut Net, name: &str) {
    net.cluster.kill(machine(net, name)).unwrap();
    std::fs::remove_dir_all(net.layout().node(name).data()).unwrap();
    net.cluster.restart(machine(net, name)).unwrap();
}
