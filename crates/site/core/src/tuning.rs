//! The numbers that routing is tuned by. Every node must use the same, so only the simulator changes them.

/// Each value is given with its default and the range in which it makes sense.
macro_rules! tuning {
    ($($(#[$doc:meta])* $name:ident = $default:literal in $range:expr;)*) => {
        /// `docs/routing.md` explains the terms.
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub struct Tuning {
            $($(#[$doc])* pub(crate) $name: f32,)*
        }

        impl Default for Tuning {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Tuning {
            /// Changes one value, or says why it cannot.
            pub fn set(&mut self, name: &str, value: f32) -> Result<(), String> {
                match name {
                    $(stringify!($name) if $range.contains(&value) => self.$name = value,
                    stringify!($name) => return Err(format!("{name} must be in {:?}", $range)),)*
                    _ => return Err(format!("{name} is not one of {}", [$(stringify!($name)),*].join(", "))),
                }
                Ok(())
            }
        }
    };
}

/// No range holds NaN.
impl Eq for Tuning {}

tuning! {
    /// A shipment ahead of need leaves this much more on a link. Thin supply then stays where any
    /// request can use it.
    headroom_s = 3.0 in 0.0..=10.0;
    /// The second lane avoids the first one's relays unless that costs this fraction more.
    overlap_cost = 0.1 in 0.0..=10.0;
    /// A stock is topped up when it falls below this many seconds of demand.
    low_stock_s = 2.0 in 0.0..=60.0;
    /// The seconds of demand that a stock keeps on disk.
    stock_reserve_s = 4.0 in 0.0..=600.0;
    /// A lot holds up to this many seconds of demand, to spread its messages, syncs and check value.
    lot_s = 20.0 in 1.0..=600.0;
    /// Large enough for those costs not to matter, small enough to follow levels.
    usual_lot_bytes = 2048.0 in 128.0..=65536.0;
    /// Over a path that holds this many seconds of key, a lot is one second of demand. Lots grow with
    /// the square of the holding, so that stocks do not hoard while pools are thin.
    thin_s = 10.0 in 1.0..=600.0;
}
