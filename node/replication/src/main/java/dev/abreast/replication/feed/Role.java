package dev.abreast.replication.feed;

/** What a node is to the cluster. A voter that does not lead is a follower. */
public enum Role {
  LEADER,
  FOLLOWER,
  REPLICA
}
