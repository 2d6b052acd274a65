//! Small models that are checked exhaustively.
//!
//! `KEYBRAID_MODEL_SIZE=1` allows each model of views one more ballot or fault, `2` two more, and so on. Each step
//! costs ten times the states or more.

mod commits;
mod confirmations;
mod explore;
mod grants;
mod heirs;
mod order;
mod recorders;
mod recovery;
mod register;
