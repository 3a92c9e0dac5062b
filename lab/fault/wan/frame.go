package wan

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"
)

// A frame is what one read of a device gives: a virtio header, and an IP packet. As with a network card
// that offloads segmentation, a TCP packet may stand for up to 64 KB of them. TCP counts them singly,
// and so do the losses and the links, but they cost one read and one write (journal/bench-sites.md).
type frame []byte

const (
	// Offsets in the virtio header, and its size.
	gsoTypeAt, headerLengthAt, segmentSizeAt, virtioBytes = 1, 2, 4, 10
	// Offsets in the IP header, and its least size.
	lengthAt, checksumAt, destinationAt, ipBytes = 2, 10, 16, 20
	// Offsets in the TCP header, and the flags that only the last of several packets has.
	sequenceAt, tcpLengthAt, flagsAt, finAndPush = 4, 12, 13, 0x09

	frameBytes = virtioBytes + 1<<16
	// smallBytes is the size below which a frame is copied, so that it does not hold a whole buffer.
	smallBytes = 8 << 10
)

var buffers = sync.Pool{New: func() any { return new([frameBytes]byte) }}

func readFrame(device io.Reader) (frame, error) {
	buffer := buffers.Get().(*[frameBytes]byte)
	size, err := device.Read(buffer[:])
	if size >= smallBytes {
		return buffer[:size], err
	}
	defer buffers.Put(buffer)
	return bytes.Clone(buffer[:size]), err
}

func (f frame) free() {
	if cap(f) == frameBytes {
		buffers.Put((*[frameBytes]byte)(f[:frameBytes]))
	}
}

// writeTo gives the frame away. A write fails only when the network is closing.
func (f frame) writeTo(device io.Writer) {
	_, _ = device.Write(f)
	f.free()
}

// destination returns the number of the host that the frame is for, or 0.
func (f frame) destination() (number int, isDirect bool) {
	if len(f) < virtioBytes+ipBytes || f[virtioBytes]>>4 != 4 {
		return 0, false
	}
	address := f[virtioBytes+destinationAt:]
	return int(binary.BigEndian.Uint16(address[2:])), address[1] == direct
}

// segmentBytes is how much data each of the frame's packets has, or 0 if it is just one.
func (f frame) segmentBytes() int {
	if f[gsoTypeAt] == 0 {
		return 0
	}
	return int(binary.NativeEndian.Uint16(f[segmentSizeAt:]))
}

// offsets returns where a frame of several packets has its TCP header and its data.
func (f frame) offsets() (tcp, data int) {
	tcp = virtioBytes + 4*int(f[virtioBytes]&0x0f)
	return tcp, tcp + 4*int(f[tcp+tcpLengthAt]>>4)
}

// onTheWire returns how many packets the frame stands for, and their size with their IP headers.
func (f frame) onTheWire() (packets, size int) {
	each := f.segmentBytes()
	if each == 0 {
		return 1, len(f) - virtioBytes
	}
	_, data := f.offsets()
	packets = (len(f) - data + each - 1) / each
	return packets, len(f) - data + packets*(data-virtioBytes)
}

// without returns frames, in place of f, with all of its packets but the lost ones, which are in order.
func (f frame) without(lost []int) (parts []frame) {
	if len(lost) == 0 {
		return []frame{f}
	}
	defer f.free()
	packets, _ := f.onTheWire()
	first := 0
	for _, end := range append(lost, packets) {
		if end > first {
			parts = append(parts, f.part(first, end))
		}
		first = end + 1
	}
	return parts
}

// part returns a frame with the packets from first up to end. The TCP checksum needs
// no correcting, since the virtio header says that it is left to the device.
func (f frame) part(first, end int) frame {
	each := f.segmentBytes()
	tcp, data := f.offsets()
	stop := min(data+end*each, len(f))
	part := slices.Concat(f[:data], f[data+first*each:stop])
	binary.NativeEndian.PutUint16(part[headerLengthAt:], uint16(data-virtioBytes))
	if end-first == 1 {
		part[gsoTypeAt] = 0
	}
	if stop < len(f) {
		part[tcp+flagsAt] &^= finAndPush
	}
	sequence := part[tcp+sequenceAt:]
	binary.BigEndian.PutUint32(sequence, binary.BigEndian.Uint32(sequence)+uint32(first*each))
	ip := part[virtioBytes:tcp]
	binary.BigEndian.PutUint16(ip[lengthAt:], uint16(len(part)-virtioBytes))
	binary.BigEndian.PutUint16(ip[checksumAt:], 0)
	binary.BigEndian.PutUint16(ip[checksumAt:], checksum(ip))
	return part
}

// checksum is that of RFC 1071.
func checksum(header []byte) uint16 {
	var sum uint32
	for word := range slices.Chunk(header, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}
