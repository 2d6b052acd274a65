//! Values kept per step of time, in bounded memory.

use std::ops::Range;

/// Longer or wider runs get steps of more than a second.
const MOST_VALUES: f64 = 4e6;

/// The whole seconds in a step of a series of this length and width.
pub(crate) fn step_s(length_s: f64, columns: usize) -> f64 {
    (length_s * columns as f64 / MOST_VALUES).ceil().max(1.0)
}

/// A table with a row for each step and a fixed number of columns. Rows are made as needed.
#[derive(Clone, Debug)]
pub(crate) struct Series<T> {
    start_s: f64,
    pub step_s: f64,
    last_step: usize,
    columns: usize,
    values: Vec<T>,
}

impl<T: Clone + Default> Series<T> {
    pub fn new(time_s: Range<f64>, columns: usize) -> Self {
        let step_s = step_s(time_s.end - time_s.start.floor(), columns);
        Self::with_step(time_s, columns, step_s)
    }

    pub fn with_step(time_s: Range<f64>, columns: usize, step_s: f64) -> Self {
        let (start_s, columns) = (time_s.start.floor(), columns.max(1));
        let last_step = ((time_s.end - start_s) / step_s) as usize;
        Self { start_s, step_s, last_step, columns, values: Vec::new() }
    }

    /// Times outside the series count as its first or last step.
    pub fn at(&mut self, at_s: f64) -> &mut [T] {
        let start = (((at_s - self.start_s) / self.step_s) as usize).min(self.last_step) * self.columns;
        if self.values.len() <= start {
            self.values.resize(start + self.columns, T::default());
        }
        &mut self.values[start..][..self.columns]
    }

    /// `None` if nothing was kept for this step or a later one.
    pub fn row(&self, step: usize) -> Option<&[T]> {
        self.values.get(step * self.columns..)?.get(..self.columns)
    }

    /// Each row, with the time at which its step starts.
    pub fn rows(&self) -> impl Iterator<Item = (f64, &[T])> {
        self.values
            .chunks(self.columns)
            .zip(0..)
            .map(|(row, n)| (self.start_s + f64::from(n) * self.step_s, row))
    }

    /// The rows of the steps that overlap `time_s`.
    pub fn during(&self, time_s: Range<f64>) -> impl Iterator<Item = (f64, &[T])> {
        self.rows().filter(move |(at_s, _)| at_s + self.step_s > time_s.start && *at_s < time_s.end)
    }
}
