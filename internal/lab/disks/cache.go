package disks

import (
	"container/list"
	"time"
)

// pageAddress is a position on a disk. Each file is contiguous, and far from every other.
type pageAddress struct {
	fileName string
	index    int64
}

type cachedPage struct {
	address pageAddress
	// readyAt is the end of the request that reads the page.
	readyAt time.Time
}

// pageCache evicts the least recently used page. It holds no content.
type pageCache struct {
	maxPageCount int
	elements     map[pageAddress]*list.Element
	recency      list.List
}

func (cache *pageCache) findPage(address pageAddress) (readyAt time.Time, found bool) {
	element, found := cache.elements[address]
	if !found {
		return time.Time{}, false
	}
	cache.recency.MoveToFront(element)
	return element.Value.(cachedPage).readyAt, true
}

func (cache *pageCache) addPage(address pageAddress, readyAt time.Time) {
	if _, found := cache.findPage(address); found {
		return
	}
	cache.elements[address] = cache.recency.PushFront(cachedPage{address, readyAt})
	if cache.recency.Len() > cache.maxPageCount {
		evicted := cache.recency.Remove(cache.recency.Back()).(cachedPage)
		delete(cache.elements, evicted.address)
	}
}

func (cache *pageCache) initialize(maxPageCount int) {
	cache.maxPageCount = maxPageCount
	cache.elements = map[pageAddress]*list.Element{}
}
