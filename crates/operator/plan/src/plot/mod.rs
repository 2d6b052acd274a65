//! Line charts as SVG, and self-contained HTML pages to hold them. All text is escaped.

mod axis;
mod chart;
mod page;

pub use chart::Chart;
pub use page::Page;
