// Package emulated runs a program on ext4 that is as slow as a hard disk, and counts what the disk does.
// The file system lies on a loop device, that on a file which this process serves through FUSE, and that in memory.
// It needs Linux, root, /dev/fuse, loop devices, and the programs of e2fsprogs and util-linux.
//
// Nothing is left behind, whichever process is killed: the mounts are in namespaces of their own, and the kernel
// frees the loop device with the last of them. Only the program's namespace has the ext4 mount. If the server's
// had it too, a killed server could wait for ever for itself to take the last writes.
package emulated
