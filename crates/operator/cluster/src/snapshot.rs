//! What one edition says of the machines and applications, for an edition other than the directory's own.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use keybraid_config::admin_api::{CONFIGURATION_PATH, EDITIONS_PATH, PIECE_PATH, Update};
use keybraid_config::{Application, Edition, FORMAT, NetworkMap, SharedFile, parse_directory};
use keybraid_core::MachineId;
use keybraid_etsi::Request;
use keybraid_tls::Identity;
use serde::{Deserialize, Serialize};

use crate::deployment::Records;
use crate::entry::amended;
use crate::inventory::Inventory;
use crate::{Bundle, Layout, Operator, Survey};

pub(crate) type Files = BTreeMap<SharedFile, String>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub map: NetworkMap,
    pub inventory: Inventory,
    records: Records,
    directory: String,
    pub ca: String,
}

impl Snapshot {
    pub fn of(files: &Files) -> Result<Self> {
        let map = NetworkMap::parse(&files[&SharedFile::Map])?;
        let records: Records = serde_json::from_str(&files[&SharedFile::Records])?;
        let inventory =
            records.get(Layout::relative().inventory().as_path()).context("it has no inventory")?;
        let inventory: Inventory = serde_json::from_str(inventory)?;
        inventory.check_covers(&map)?;
        let [directory, ca] = [SharedFile::Directory, SharedFile::Ca].map(|file| files[&file].clone());
        Ok(Self { map, inventory, records, directory, ca })
    }

    pub fn applications(&self) -> Result<Vec<Application>> {
        parse_directory(&self.directory).map(|line| Ok(line?.1)).collect()
    }

    /// One file of a machine's bundle.
    pub fn file(&self, machine: MachineId, path: fn(&Bundle) -> PathBuf) -> Option<&String> {
        self.records.get(&path(&Layout::relative().node(&self.map.machine_name(machine))))
    }

    pub fn certificate(&self, machine: MachineId) -> Option<Identity> {
        Identity::from_pem(self.file(machine, |bundle| bundle.identity().cert)?).ok()
    }
}

impl Operator {
    /// The files of the edition with this ID, from any machine that has it in force.
    pub(crate) async fn fetch(&self, survey: &Survey, id: &str) -> Result<Files> {
        Ok(self.fetch_signed(survey, id).await?.1)
    }

    /// With its deltas.
    pub(crate) async fn fetch_snapshot(&self, survey: &Survey, id: &str) -> Result<Snapshot> {
        let (edition, files) = self.fetch_signed(survey, id).await?;
        Snapshot::of(
            &files
                .into_iter()
                .map(|(file, text)| Ok((file, amended(&edition, file, text)?)))
                .collect::<Result<_>>()?,
        )
    }

    async fn fetch_signed(&self, survey: &Survey, id: &str) -> Result<(Edition, Files)> {
        let mut failure = anyhow!("no node that answers has it in force");
        for &machine in
            survey.holders.get(id).into_iter().flatten().filter(|it| self.machines.contains_key(it))
        {
            match self.fetch_from(machine, id).await.with_context(|| self.describe(machine)) {
                Ok(files) => return Ok(files),
                Err(cause) => failure = cause,
            }
        }
        Err(failure)
    }

    /// An ID is a digest of the edition, which has those of the files. So the machine need not be believed.
    pub(crate) async fn fetch_from(&self, machine: MachineId, id: &str) -> Result<(Edition, Files)> {
        let editions: Vec<Edition> =
            self.call_machine(machine, &Request::get(EDITIONS_PATH)).await?.json()?;
        let edition = editions.first().filter(|edition| edition.id() == id).context("it has moved on")?;
        ensure!(edition.format <= FORMAT, "{edition} needs a later release of Keybraid");
        let mut held = Update::default();
        if edition.is_large() {
            for (file, piece) in
                SharedFile::ALL.into_iter().flat_map(|file| repeat(file).zip(edition.pieces(file)))
            {
                let request = Request::post(PIECE_PATH, serde_json::to_vec(&piece.sha256)?);
                let text: Option<String> = self.call_machine(machine, &request).await?.json()?;
                held.file_mut(file)
                    .get_or_insert_default()
                    .extend(text.filter(|text| text.len() == piece.bytes));
            }
        } else {
            held = self.call_machine(machine, &Request::get(CONFIGURATION_PATH)).await?.json()?;
        }
        let signed = |file: SharedFile| {
            let text = held.file_mut(file).take().filter(|text| edition.has(file, text));
            Ok((file, text.with_context(|| format!("it lacks {}", file.name()))?))
        };
        Ok((edition.clone(), SharedFile::ALL.into_iter().map(signed).collect::<Result<_>>()?))
    }
}
