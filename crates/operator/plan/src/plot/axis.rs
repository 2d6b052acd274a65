//! Maps values to pixels, with ticks on round numbers.

const MOST_STEPS: f64 = 7.0;

pub(crate) struct Axis {
    low: f64,
    high: f64,
    step: f64,
    pixels: (f64, f64),
}

impl Axis {
    /// The shortest axis between two ticks that holds all of `values`.
    pub fn covering(values: impl Iterator<Item = f64>, pixels: (f64, f64)) -> Self {
        let (low, high) = values.fold((f64::MAX, f64::MIN), |(low, high), v| (low.min(v), high.max(v)));
        let low = if low > high { 0.0 } else { low };
        let high = if high > low { high } else { low + low.abs().max(1.0) };
        let rough = (high - low) / MOST_STEPS;
        let decade = 10f64.powf(rough.log10().floor());
        let step = decade * [1.0, 2.0, 5.0].into_iter().find(|m| m * decade >= rough).unwrap_or(10.0);
        Self { low: (low / step).floor() * step, high: (high / step).ceil() * step, step, pixels }
    }

    /// Values off the axis land on its nearer end.
    pub fn pixel(&self, value: f64) -> f64 {
        let share = ((value - self.low) / (self.high - self.low)).clamp(0.0, 1.0);
        ((self.pixels.0 + share * (self.pixels.1 - self.pixels.0)) * 10.0).round() / 10.0
    }

    /// Each tick's pixel and label.
    pub fn ticks(&self) -> impl Iterator<Item = (f64, String)> {
        let decimals = (-self.step.log10().floor()).max(0.0) as usize;
        ((self.low / self.step).round() as i64..=(self.high / self.step).round() as i64).map(move |index| {
            let value = index as f64 * self.step;
            (self.pixel(value), format!("{value:.decimals$}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn labels(values: &[f64]) -> Vec<String> {
        Axis::covering(values.iter().copied(), (0.0, 100.0)).ticks().map(|(_, label)| label).collect()
    }

    #[test]
    fn ticks_are_round_and_cover_the_values() {
        assert_eq!(labels(&[0.0, 2900.0]), ["0", "500", "1000", "1500", "2000", "2500", "3000"]);
        assert_eq!(labels(&[-0.13, 0.31]), ["-0.2", "-0.1", "0.0", "0.1", "0.2", "0.3", "0.4"]);
    }

    #[test]
    fn no_values_or_one_still_make_an_axis() {
        assert_eq!(labels(&[]).len(), 6);
        assert_eq!(labels(&[5.0]), ["5", "6", "7", "8", "9", "10"]);
    }
}
