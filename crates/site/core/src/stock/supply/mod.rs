//! Brings a stock its key over the links, and cuts keys from it.

pub(super) mod bad_paths;
pub(super) mod landing;
pub(super) mod lots;
pub(super) mod payload;
pub(super) mod shipping;
