package ids

// ListShards returns the shards of a cluster that has shardCount, in ascending order.
func ListShards(shardCount int) []ShardID {
	shards := make([]ShardID, shardCount)
	for index := range shards {
		shards[index] = ShardID(index)
	}
	return shards
}
