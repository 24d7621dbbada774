package raftlog

import "go.etcd.io/raft/v3/raftpb"

// cachedEntryOverhead approximates the memory of a cached entry beyond its data.
const cachedEntryOverhead = 160

// entryCache bounds the memory of Group.cached over all groups, evicting in append order.
type entryCache struct {
	capacity int64
	// size counts the entries of appends, including those that their group has since discarded.
	size    int64
	appends []cachedAppend
}

type cachedAppend struct {
	group      *Group
	endAddress int64
	size       int64
}

func (c *entryCache) add(group *Group, entries []*raftpb.Entry, endAddress int64) {
	if len(entries) == 0 {
		return
	}
	group.cached = append(group.cached, entries...)
	size := int64(0)
	for _, entry := range entries {
		size += int64(len(entry.Data)) + cachedEntryOverhead
	}
	c.appends = append(c.appends, cachedAppend{group: group, endAddress: endAddress, size: size})
	c.size += size
}

// evict shrinks the cache to its capacity, but keeps the entries after syncedAddress, which
// cannot be read from the disk yet.
func (c *entryCache) evict(syncedAddress int64) {
	for c.size > c.capacity && c.appends[0].endAddress <= syncedAddress {
		oldest := c.appends[0]
		c.appends[0] = cachedAppend{}
		c.appends = c.appends[1:]
		c.size -= oldest.size
		group := oldest.group
		cachedLocations := group.locations[len(group.locations)-len(group.cached):]
		count := 0
		for count < len(cachedLocations) && cachedLocations[count].address < oldest.endAddress {
			count++
		}
		group.evictFirst(count)
	}
}

func (g *Group) evictFirst(count int) {
	clear(g.cached[:count])
	g.cached = g.cached[count:]
}
