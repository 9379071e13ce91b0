//! A map that knows which of its entries may have changed, so that whatever is derived from them cannot miss one.

use indexmap::{IndexMap, IndexSet, map::Entry};
use std::{borrow::Borrow, collections::BTreeMap, hash::Hash, ops::Deref};

#[cfg(test)]
thread_local! {
    /// How often any has been used.
    pub static USES: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

pub fn count_use() {
    #[cfg(test)]
    USES.set(USES.get() + 1);
}

/// Its entries are in no order, unless they only ever come and go by the methods that say so.
pub struct Tracked<K, V> {
    map: IndexMap<K, V, ahash::RandomState>,
    changed: IndexSet<K, ahash::RandomState>,
}

impl<K, V> Default for Tracked<K, V> {
    fn default() -> Self {
        Self { map: IndexMap::default(), changed: IndexSet::default() }
    }
}

impl<K, V> Deref for Tracked<K, V> {
    type Target = IndexMap<K, V, ahash::RandomState>;

    fn deref(&self) -> &Self::Target {
        count_use();
        &self.map
    }
}

impl<K: Clone + Hash + Ord, V> From<BTreeMap<K, V>> for Tracked<K, V> {
    fn from(map: BTreeMap<K, V>) -> Self {
        Self { changed: map.keys().cloned().collect(), map: map.into_iter().collect() }
    }
}

impl<K: Clone + Hash + Ord, V> Tracked<K, V> {
    /// Has an entry count as changed.
    pub fn touch<Q: Hash + Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        if !self.changed.contains(key) {
            self.changed.insert(key.to_owned());
        }
    }

    pub fn get_mut<Q: Hash + Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.touch(key);
        self.map.get_mut(key)
    }

    pub fn remove<Q: Hash + Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.touch(key);
        self.map.swap_remove(key)
    }

    /// It moves all later entries.
    pub fn remove_in_order(&mut self, key: &K) {
        self.touch(key);
        self.map.shift_remove(key);
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.changed.insert(key.clone());
        self.map.entry(key)
    }

    /// A key that is new moves all later entries.
    pub fn insert_in_order(&mut self, key: K, value: V) {
        self.touch(&key);
        self.map.insert_sorted(key, value);
    }

    #[cfg(test)]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.map.iter_mut().inspect(|(key, _)| _ = self.changed.insert((*key).clone()))
    }

    /// Changes every entry, and counts only those whose `view` is another afterwards.
    pub fn change_all<T: PartialEq>(&mut self, view: impl Fn(&V) -> T, mut change: impl FnMut(&K, &mut V)) {
        for (key, value) in &mut self.map {
            let before = view(value);
            change(key, value);
            self.changed.extend((view(value) != before).then(|| key.clone()));
        }
    }

    /// The keys that have been added, changed or removed since this was last called.
    pub fn take_changed(&mut self) -> IndexSet<K, ahash::RandomState> {
        std::mem::take(&mut self.changed)
    }
}
