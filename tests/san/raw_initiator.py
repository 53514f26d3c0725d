"""Just enough of an iSCSI initiator to do what libiscsi will not: pick an ISID, die, misbehave.

It is written from RFC 7143 and shares nothing with the target.
"""

import itertools
import socket
import struct
from dataclasses import dataclass
from urllib.parse import urlsplit

SECTOR = 512
GOOD, CHECK_CONDITION, RESERVATION_CONFLICT, TASK_ABORTED = 0x00, 0x02, 0x18, 0x40
UNIT_ATTENTION = 6
NOP_IN, RESPONSE, MANAGEMENT_RESPONSE, DATA_IN, READY_TO_TRANSFER = 0x20, 0x21, 0x22, 0x25, 0x31
TEST_UNIT_READY = bytes(6)
FLUSH = bytes([0x35]) + bytes(9)
REGISTER, RESERVE, PREEMPT_AND_ABORT = 6, 1, 5


class LoginRefused(Exception):
    pass


@dataclass
class Answer:
    status: int
    sense: tuple  # key, ASC, ASCQ
    data: bytes


def ranged(opcode, sector, count, flags=0):
    return struct.pack(">BBQIxx", opcode, flags, sector, count)


def frame(header, data=b""):
    header = header.ljust(48, b"\0")
    return header[:5] + len(data).to_bytes(3, "big") + header[8:] + data + bytes(-len(data) % 4)


class Initiator:
    def __init__(self, url, host, isid=1, log_in=True, **keys):
        parts = urlsplit(url)
        self.socket = socket.create_connection((parts.hostname, parts.port), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = self.socket.makefile("rb")
        self.tags = itertools.count(1)
        self.command_number = 1
        self.answers, self.data_in, self.data_out = {}, {}, {}
        keys = {"InitiatorName": f"iqn.2027-01.dev.atsfs:{host}:raw", "ImmediateData": "Yes",
                "FirstBurstLength": 1 << 20, "MaxBurstLength": 1 << 20,
                "TargetName": parts.path.split("/")[1], **keys}
        self.immediate_bytes = 1 << 20 if keys["ImmediateData"] == "Yes" else 0
        text = "".join(f"{key}={value}\0" for key, value in keys.items()).encode()
        self.login_pdu = frame(struct.pack(">BB6x6s2xI4xI", 0x43, 0x87, isid.to_bytes(6, "big"),
                                           0, self.command_number), text)
        self.attentions = []
        if log_in:
            self._log_in()

    def _log_in(self):
        self.socket.sendall(self.login_pdu)
        header, _ = self.receive()
        if header[36] != 0:
            raise LoginRefused(header[36:38].hex())
        while (answer := self.run(TEST_UNIT_READY)).sense[0] == UNIT_ATTENTION:
            self.attentions.append(answer.sense[1:])

    def close(self):
        self.stream.close()
        self.socket.close()

    def receive(self):
        header = self.stream.read(48)
        if len(header) < 48:
            raise ConnectionResetError
        length = int.from_bytes(header[5:8], "big")
        return header, self.stream.read(length + -length % 4)[:length]

    def command_pdu(self, cdb, data=b"", read_bytes=0):
        tag = next(self.tags)
        flags = 0x80 | (0x20 if data else 0) | (0x40 if read_bytes else 0)
        header = struct.pack(">BB14xIII4x16s", 0x01, flags, tag, len(data) or read_bytes,
                             self.command_number, cdb)
        self.command_number += 1
        self.data_out[tag] = data
        return tag, frame(header, data[:self.immediate_bytes])

    def send(self, cdb, data=b"", read_bytes=0):
        tag, pdu = self.command_pdu(cdb, data, read_bytes)
        self.socket.sendall(pdu)
        return tag

    def manage(self, function, victim=0xFFFFFFFF):
        tag = next(self.tags)
        self.socket.sendall(frame(struct.pack(">BB14xIII", 0x42, 0x80 | function, tag, victim,
                                              self.command_number)))
        return self.wait(tag).status

    def wait(self, tag):
        while tag not in self.answers:
            self._take(*self.receive())
        return self.answers.pop(tag)

    def _take(self, header, data):
        tag, transfer_tag, offset, length = struct.unpack(">II16xII", header[16:])
        if header[0] == READY_TO_TRANSFER:
            reply = struct.pack(">BB14xII16xI", 0x05, 0x80, tag, transfer_tag, offset)
            self.socket.sendall(frame(reply, self.data_out[tag][offset:offset + length]))
        elif header[0] == DATA_IN:
            received = self.data_in.setdefault(tag, bytearray())
            assert offset == len(received)
            received += data
            if header[1] & 1:
                self.answers[tag] = Answer(header[3], (0, 0, 0), self.data_in.pop(tag))
        elif header[0] == RESPONSE:
            sense = (data[4] & 15, data[14], data[15]) if data else (0, 0, 0)
            self.answers[tag] = Answer(header[3], sense, b"")
        else:
            assert header[0] == MANAGEMENT_RESPONSE, header.hex()
            self.answers[tag] = Answer(header[2], (0, 0, 0), b"")

    def run(self, cdb, data=b"", read_bytes=0):
        return self.wait(self.send(cdb, data, read_bytes))

    def send_write(self, sector, data, fua=False):
        return self.send(ranged(0x8A, sector, len(data) // SECTOR, fua << 3), data)

    def write(self, sector, data, fua=False):
        return self.wait(self.send_write(sector, data, fua))

    def read(self, sector, count=1):
        answer = self.run(ranged(0x88, sector, count), read_bytes=count * SECTOR)
        assert answer.status == GOOD, answer
        return answer.data

    def reserve_out(self, action, key=0, action_key=0):
        """Always Exclusive Access, All Registrants, with APTPL."""
        cdb = struct.pack(">BBB2xIx", 0x5F, action, 8, 24)
        return self.run(cdb, struct.pack(">QQ4xB3x", key, action_key, 1)).status

    def join(self, key):
        assert self.reserve_out(REGISTER, 0, key) == GOOD
        assert self.reserve_out(RESERVE, key) == GOOD
        return self
