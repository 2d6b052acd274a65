//! Cheapest paths, and cheapest pairs of disjoint paths.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use keybraid_core::{LinkEnds, NodeId};

const NONE: u32 = u32::MAX;

/// One direction of a link or, with `link` set to `NONE`, the way through a node.
#[derive(Clone, Copy)]
struct Step {
    vertex: u32,
    link: u32,
}

pub struct Graph {
    out: Vec<Vec<Step>>,
    into: Vec<Vec<Step>>,
    /// What to add to a node's number to get the vertex that paths leave it from.
    exit_offset: usize,
}

impl Graph {
    /// Disjoint paths in it share no link.
    pub fn plain(nodes: usize, links: &[LinkEnds]) -> Self {
        Self::new(nodes, links, 0)
    }

    /// Each node is an entrance and an exit with one way between, so disjoint paths share no relay.
    pub fn split(nodes: usize, links: &[LinkEnds]) -> Self {
        let mut graph = Self::new(nodes, links, nodes);
        (0..nodes).for_each(|node| graph.join(node, node + nodes, NONE));
        graph
    }

    fn new(nodes: usize, links: &[LinkEnds], exit_offset: usize) -> Self {
        let steps = vec![Vec::new(); nodes + exit_offset];
        let mut graph = Self { out: steps.clone(), into: steps, exit_offset };
        for (ends, link) in links.iter().zip(0..) {
            graph.join(ends.leader.index() + exit_offset, ends.follower.index(), link);
            graph.join(ends.follower.index() + exit_offset, ends.leader.index(), link);
        }
        graph
    }

    fn join(&mut self, from: usize, to: usize, link: u32) {
        self.out[from].push(Step { vertex: to as u32, link });
        self.into[to].push(Step { vertex: from as u32, link });
    }

    /// The cheapest paths from `from`, as far as the last of `targets`. A dead link's length is infinite.
    pub fn tree<'a>(&'a self, lengths: &'a [f64], from: NodeId, targets: &[NodeId]) -> Tree<'a> {
        let root = from.index() + self.exit_offset;
        let mut search = Search::new(self.out.len(), root);
        let (mut left, mut reach) = (targets.len(), 0.0);
        while left > 0
            && let Some(vertex) = search.settle()
        {
            reach = search.distance[vertex];
            left -= usize::from(targets.binary_search_by_key(&vertex, |target| target.index()).is_ok());
            self.out[vertex].iter().for_each(|step| search.relax(vertex, *step, length(lengths, step.link)));
        }
        Tree { graph: self, lengths, root, reach, search }
    }
}

fn length(lengths: &[f64], link: u32) -> f64 {
    if link == NONE { 0.0 } else { lengths[link as usize] }
}

pub struct Tree<'a> {
    graph: &'a Graph,
    lengths: &'a [f64],
    root: usize,
    /// Distances beyond this are not final.
    reach: f64,
    search: Search,
}

impl Tree<'_> {
    pub fn reaches(&self, node: NodeId) -> bool {
        self.search.distance[node.index()].is_finite()
    }

    /// The links of the cheapest path to a target, sorted.
    pub fn path(&self, to: NodeId) -> Option<Vec<u32>> {
        self.reaches(to).then(|| links_used_once(self.search.trail(to.index())))
    }

    /// The links of the cheapest two disjoint paths, by Suurballe's method: a second path may undo
    /// steps of the first. Searched backwards on reduced lengths, it stays near the first.
    pub fn disjoint_pair(&self, to: NodeId) -> Option<Vec<u32>> {
        let potential = |vertex: usize| self.search.distance[vertex].min(self.reach);
        let mut onward = vec![None; self.graph.out.len()];
        let mut vertex = to.index() as u32;
        for step in self.search.trail(to.index()) {
            onward[step.vertex as usize] = Some(Step { vertex, link: step.link });
            vertex = step.vertex;
        }
        let mut second = Search::new(onward.len(), to.index());
        while let Some(vertex) = second.settle() {
            if vertex == self.root {
                return Some(links_used_once(self.search.trail(to.index()).chain(second.trail(vertex))));
            }
            onward[vertex].into_iter().for_each(|undo| second.relax(vertex, undo, 0.0));
            for step in &self.graph.into[vertex] {
                let tail = step.vertex as usize;
                if onward[tail].is_none_or(|taken| taken.vertex as usize != vertex) {
                    let reduced = length(self.lengths, step.link) + potential(tail) - potential(vertex);
                    second.relax(vertex, *step, reduced.max(0.0));
                }
            }
        }
        None
    }
}

fn links_used_once(steps: impl Iterator<Item = Step>) -> Vec<u32> {
    let mut links: Vec<u32> = steps.map(|step| step.link).filter(|link| *link != NONE).collect();
    links.sort_unstable();
    links.chunk_by(u32::eq).filter(|uses| uses.len() == 1).map(|uses| uses[0]).collect()
}

/// Dijkstra's algorithm, with the caller supplying the steps.
struct Search {
    distance: Vec<f64>,
    back: Vec<Option<Step>>,
    /// Distances are never negative, so their bits sort as they do.
    frontier: BinaryHeap<Reverse<(u64, u32)>>,
}

impl Search {
    fn new(vertices: usize, root: usize) -> Self {
        let mut distance = vec![f64::INFINITY; vertices];
        distance[root] = 0.0;
        Self { distance, back: vec![None; vertices], frontier: [Reverse((0, root as u32))].into() }
    }

    fn settle(&mut self) -> Option<usize> {
        loop {
            let Reverse((bits, vertex)) = self.frontier.pop()?;
            if bits == self.distance[vertex as usize].to_bits() {
                return Some(vertex as usize);
            }
        }
    }

    fn relax(&mut self, from: usize, step: Step, length: f64) {
        let (distance, to) = (self.distance[from] + length, step.vertex as usize);
        if distance < self.distance[to] {
            self.distance[to] = distance;
            self.back[to] = Some(Step { vertex: from as u32, link: step.link });
            self.frontier.push(Reverse((distance.to_bits(), step.vertex)));
        }
    }

    fn trail(&self, from: usize) -> impl Iterator<Item = Step> {
        std::iter::successors(self.back[from], |step| self.back[step.vertex as usize])
    }
}
