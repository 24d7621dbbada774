package admin

// DividedTag is a tag that has a partition bound inside it: it has exceeded max-atomic-tag-size, or a release
// without that setting has split it.
type DividedTag struct {
	// Tag has no braces. In JSON, its bytes that are not UTF-8 become U+FFFD.
	Tag string `json:"tag"`
	// PartitionIDs is in position order.
	PartitionIDs []uint64 `json:"partition_ids"`
}

// listDividedTags takes partitions in position order.
func listDividedTags(partitions []Partition) []DividedTag {
	tags := []DividedTag{}
	for _, partition := range partitions {
		if tag, ok := partition.Start.FindDividedTag(); ok {
			tags = addPartition(tags, string(tag), partition.ID)
		}
		if tag, ok := partition.End.FindDividedTag(); ok {
			tags = addPartition(tags, string(tag), partition.ID)
		}
	}
	return tags
}

func addPartition(tags []DividedTag, tag string, partitionID uint64) []DividedTag {
	if len(tags) == 0 || tags[len(tags)-1].Tag != tag {
		return append(tags, DividedTag{tag, []uint64{partitionID}})
	}
	if last := &tags[len(tags)-1]; last.PartitionIDs[len(last.PartitionIDs)-1] != partitionID {
		last.PartitionIDs = append(last.PartitionIDs, partitionID)
	}
	return tags
}
