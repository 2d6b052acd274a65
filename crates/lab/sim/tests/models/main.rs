//! Small models that are checked exhaustively.

mod changeover;
mod views;
