//! A line chart.

use maud::{Markup, html};

use super::axis::Axis;

const WIDTH: f64 = 880.0;
const HEIGHT: f64 = 340.0;
const LEFT: f64 = 72.0;
/// The legend is to the right of this.
const RIGHT: f64 = 680.0;
const TOP: f64 = 40.0;
const BOTTOM: f64 = 294.0;
const BAND_LABEL_WIDTH: f64 = 11.0;
/// Okabe and Ito's palette, which colour-blind readers can tell apart.
const COLOURS: [&str; 8] =
    ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999"];

/// The vertical axis always includes zero. Points that are not finite are left out.
#[derive(Clone, Debug)]
pub struct Chart {
    title: String,
    x_label: String,
    y_label: String,
    series: Vec<Series>,
    bands: Vec<(f64, f64, String)>,
}

#[derive(Clone, Debug)]
struct Series {
    name: String,
    points: Vec<(f64, f64)>,
    dashes: Option<&'static str>,
}

impl Chart {
    pub fn new(title: impl Into<String>, x_label: impl Into<String>, y_label: impl Into<String>) -> Self {
        let (title, x_label, y_label) = (title.into(), x_label.into(), y_label.into());
        Self { title, x_label, y_label, series: Vec::new(), bands: Vec::new() }
    }

    pub fn line(self, name: impl Into<String>, points: Vec<(f64, f64)>) -> Self {
        self.with_series(name.into(), points, None)
    }

    pub fn dashed(self, name: impl Into<String>, points: Vec<(f64, f64)>) -> Self {
        self.with_series(name.into(), points, Some("6 4"))
    }

    /// Each value holds until the next point.
    pub fn steps(self, name: impl Into<String>, points: Vec<(f64, f64)>) -> Self {
        let corners = points.windows(2).flat_map(|pair| [pair[0], (pair[1].0, pair[0].1)]);
        self.line(name, corners.chain(points.last().copied()).collect())
    }

    /// Shades a range of the horizontal axis, such as the time that a fault lasted.
    pub fn band(mut self, from: f64, to: f64, label: impl Into<String>) -> Self {
        self.bands.push((from, to, label.into()));
        self
    }

    /// A whole SVG document, which can also be put inside HTML.
    pub fn svg(&self) -> String {
        self.markup().into_string()
    }

    fn with_series(
        mut self,
        name: String,
        mut points: Vec<(f64, f64)>,
        dashes: Option<&'static str>,
    ) -> Self {
        points.retain(|(x, y)| x.is_finite() && y.is_finite());
        self.series.push(Series { name, points, dashes });
        self
    }

    pub(crate) fn markup(&self) -> Markup {
        let points = || self.series.iter().flat_map(|series| &series.points);
        let x = Axis::covering(points().map(|point| point.0), (LEFT, RIGHT));
        let y = Axis::covering(points().map(|point| point.1).chain([0.0]), (BOTTOM, TOP));
        html! {
            svg xmlns="http://www.w3.org/2000/svg" viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img"
                font-family="sans-serif" font-size="12" fill="#222" {
                title { (self.title) }
                rect width=(WIDTH) height=(HEIGHT) fill="#fff" {}
                text x=(LEFT) y="22" font-size="15" font-weight="bold" { (self.title) }
                (self.shading(&x))
                (self.grid(&x, &y))
                @for (row, (series, colour)) in self.series.iter().zip(COLOURS.iter().cycle()).enumerate() {
                    @let legend_y = TOP + 8.0 + 18.0 * row as f64;
                    g fill="none" stroke=(colour) stroke-width="1.6" stroke-dasharray=[series.dashes] {
                        polyline points={ @for p in &series.points { (x.pixel(p.0)) "," (y.pixel(p.1)) " " } } {}
                        line x1=(RIGHT + 14.0) x2=(RIGHT + 36.0) y1=(legend_y) y2=(legend_y) {}
                    }
                    text x=(RIGHT + 42.0) y=(legend_y + 4.0) { (series.name) }
                }
            }
        }
    }

    fn shading(&self, x: &Axis) -> Markup {
        let mut bands: Vec<_> =
            self.bands.iter().map(|(from, to, label)| (x.pixel(*from), x.pixel(*to), label)).collect();
        bands.sort_by(|a, b| a.0.total_cmp(&b.0));
        // Labels of bands that start together stand side by side.
        let label_xs = bands.iter().scan(0.0, |last: &mut f64, band| {
            *last = band.0.max(*last) + BAND_LABEL_WIDTH;
            Some(*last)
        });
        html! {
            @for ((left, right, label), label_x) in bands.iter().zip(label_xs) {
                rect x=(left) y=(TOP) width=((right - left).max(1.0)) height=(BOTTOM - TOP)
                    fill="#d55e00" opacity="0.06" {}
                @if label_x <= RIGHT {
                    text transform={ "translate(" (label_x) " " (TOP + 4.0) ") rotate(-90)" } text-anchor="end"
                        font-size="10" fill="#777" { (label) }
                }
            }
        }
    }

    fn grid(&self, x: &Axis, y: &Axis) -> Markup {
        html! {
            @for (at, label) in y.ticks() {
                line x1=(LEFT) x2=(RIGHT) y1=(at) y2=(at) stroke="#ddd" {}
                text x=(LEFT - 6.0) y=(at + 4.0) text-anchor="end" { (label) }
            }
            @for (at, label) in x.ticks() {
                line x1=(at) x2=(at) y1=(BOTTOM) y2=(BOTTOM + 4.0) stroke="#888" {}
                text x=(at) y=(BOTTOM + 17.0) text-anchor="middle" { (label) }
            }
            text x=((LEFT + RIGHT) / 2.0) y=(HEIGHT - 8.0) text-anchor="middle" { (self.x_label) }
            text transform={ "translate(14 " ((TOP + BOTTOM) / 2.0) ") rotate(-90)" } text-anchor="middle" {
                (self.y_label)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_spans_the_plot_and_skips_gaps() {
        let svg = Chart::new("t", "x", "y").line("a", vec![(0.0, 0.0), (1.0, f64::NAN), (5.0, 10.0)]).svg();
        assert!(svg.contains(&format!(r#"points="{LEFT},{BOTTOM} {RIGHT},{TOP} ""#)), "{svg}");
    }
}
