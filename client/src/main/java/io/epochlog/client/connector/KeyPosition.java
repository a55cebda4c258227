package io.epochlog.client.connector;

/**
 * The vnode and epoch of a key's row. Different splits give a key different vnodes, so the vnode
 * identifies the split.
 */
public record KeyPosition(int vnode, long epoch) {}
