//! Sharing the files' contents with a fork, by freezing the store's top layer.

use super::{Extent, extent::Home, space::remap_shared, window::Window};
use crate::prelude::*;
use lockstep_platform::store::{self, Layer};

/// A top layer with less than this is quicker to copy than to freeze.
const LEAST_FROZEN_BYTES: u64 = 1 << 20;
/// A frozen layer's memory comes back only as a whole. So one that is down to this share in use is given up.
const SPARSE_SHARE: u64 = 4;

/// Every extent that has a window, by its start.
static EXTENTS: Global<RefCell<BTreeMap<u64, Weak<Extent>>>> = Global::new(RefCell::new(BTreeMap::new()));
/// What each frozen layer held at first.
static FROZEN_BYTES: Global<RefCell<BTreeMap<Layer, u64>>> = Global::new(RefCell::new(BTreeMap::new()));

pub(super) fn register(window: &Window, extent: &Rc<Extent>) {
    EXTENTS.borrow_mut().insert(window.start, Rc::downgrade(extent));
}

pub(super) fn forget(window: &Window) {
    EXTENTS.borrow_mut().remove(&window.start);
}

/// Freezes the top layer if a fork gains by that or needs it, and says whether it did. No program can tell.
pub(super) fn freeze_store() -> bool {
    let mut used_bytes = BTreeMap::new();
    // A private mapping cannot be pointed at another file, so its pages must be in one that never changes.
    let mut is_borrowed = false;
    for weak in EXTENTS.borrow().values() {
        let is_mapped = weak.strong_count() > 1;
        let Some(extent) = weak.upgrade() else { continue };
        is_borrowed |= extent.top_is_borrowed.take() && is_mapped;
        for (run, home) in extent.runs(&(0..Extent::BYTES)) {
            if let Some(Home::Store(layer)) = home {
                let bytes: u64 = extent.data_in(&run).iter().map(|data| data.end - data.start).sum();
                *used_bytes.entry(layer).or_default() += bytes;
            }
        }
    }
    let used_in = |layer: &Layer| used_bytes.get(layer).copied().unwrap_or(0_u64);
    if !is_borrowed && used_in(&Layer::top()) < LEAST_FROZEN_BYTES {
        return false;
    }

    let mut frozen = FROZEN_BYTES.borrow_mut();
    let mut unused: Vec<_> = frozen.iter().filter(|it| used_in(it.0) <= it.1 / SPARSE_SHARE).map(|it| *it.0).collect();
    if unused.is_empty() && frozen.len() + 1 == Layer::all().count() {
        unused.extend(frozen.keys().copied().min_by_key(used_in));
    }
    vacate(&unused);
    frozen.retain(|layer, _| !unused.contains(layer));
    frozen.insert(Layer::top(), unused.iter().chain([&Layer::top()]).map(used_in).sum());
    store::freeze(Layer::all().find(|layer| !frozen.contains_key(layer)).expect("a layer is unused"), &unused);
    remap_shared();
    true
}

/// Leaves nothing in a frozen layer, for a member that will not have them when it is restored.
pub(super) fn vacate_all() {
    vacate(&Vec::from_iter(FROZEN_BYTES.take().into_keys()));
}

/// Moves all that is left in these layers to the top one. Borrowers keep the old pages, which are as good.
fn vacate(layers: &[Layer]) {
    for extent in EXTENTS.borrow().values().filter(|_| !layers.is_empty()).filter_map(Weak::upgrade) {
        for (run, home) in extent.runs(&(0..Extent::BYTES)) {
            if matches!(home, Some(Home::Store(layer)) if layers.contains(&layer)) {
                extent.move_to_top(&run).expect("the store takes what it holds");
            }
        }
    }
}

/// Frees the pages of zeroes that the host has made for holes which were read through a mapping.
pub(super) fn reclaim_holes() {
    for extent in EXTENTS.borrow().values().filter_map(Weak::upgrade) {
        if extent.top_was_mapped.replace(extent.top_was_mapped.get() && Rc::strong_count(&extent) > 2) {
            extent.free_holes();
        }
    }
}
