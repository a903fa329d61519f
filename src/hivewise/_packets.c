/* The packet path on Linux: batches of datagrams, AES-GCM by OpenSSL, and a heap on huge pages.
 *
 * node/runtime/datagrams.py, node/runtime/syscalls.py and links/cipher.py hold the portable
 * equivalents, and describe the calls. Each thread has its own buffers. The GIL cannot guard them,
 * since making an object may run the collector, and a finalizer may let another thread in.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <arpa/inet.h>
#include <errno.h>
#include <malloc.h>
#include <netinet/in.h>
#include <openssl/evp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { HEADER = 8, KEY = 16, NONCE = 12, TAG = 16 };
enum { EVENTS = 16, SLOTS = 32, DATAGRAM = 1280, KNOWN_PEERS = 4096 };

typedef union {
    struct sockaddr any;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
} Peer;

/* All of one datagram's parts lie together, so that a lone one touches few cache lines. */
typedef struct {
    struct iovec vector;
    Peer peer;
    _Alignas(struct cmsghdr) char notes[CMSG_SPACE(sizeof(struct timeval)) +
                                        CMSG_SPACE(sizeof(struct in6_pktinfo))];
    char data[DATAGRAM];
} Slot;
static _Thread_local Slot slots[SLOTS], outgoing[SLOTS];
static _Thread_local struct mmsghdr inbox[SLOTS], outbox[SLOTS];

/* A peer's address is made once. Python then keeps its text's hash too. Threads share this table,
 * which is safe because no object is made between the writes to an entry and the read of it. */
static struct {
    Peer peer;
    PyObject *address;
} known[KNOWN_PEERS];

static PyObject *address_of(const Peer *peer, socklen_t size) {
    int v6 = peer->any.sa_family == AF_INET6;
    const unsigned char *host = v6 ? peer->v6.sin6_addr.s6_addr : (void *)&peer->v4.sin_addr;
    unsigned port = ntohs(v6 ? peer->v6.sin6_port : peer->v4.sin_port), hash = port;
    for (int i = 0; i < (v6 ? 16 : 4); i++) hash = hash * 31 + host[i];
    __typeof__(&known[0]) entry = &known[hash % KNOWN_PEERS];
    if (size > sizeof *peer) size = sizeof *peer;
    if (!entry->address || memcmp(&entry->peer, peer, size)) {
        char text[INET6_ADDRSTRLEN] = "";
        inet_ntop(peer->any.sa_family, host, text, sizeof text);
        PyObject *address = Py_BuildValue("(sI)", text, port);
        if (!address) return NULL;
        memcpy(&entry->peer, peer, size);
        Py_XSETREF(entry->address, address);
    }
    return Py_NewRef(entry->address);
}

static void clear_slot(int n) {
    slots[n].vector = (struct iovec){slots[n].data, DATAGRAM};
    inbox[n].msg_hdr = (struct msghdr){
        .msg_name = &slots[n].peer, .msg_namelen = sizeof(Peer),
        .msg_iov = &slots[n].vector, .msg_iovlen = 1,
        .msg_control = slots[n].notes, .msg_controllen = sizeof slots[n].notes};
}

static PyObject *datagram_in(int n) {
    struct msghdr *header = &inbox[n].msg_hdr;
    struct timeval arrived = {0, 0};
    struct cmsghdr *called = NULL;
    for (struct cmsghdr *note = CMSG_FIRSTHDR(header); note; note = CMSG_NXTHDR(header, note)) {
        if (note->cmsg_level != SOL_SOCKET) called = note;
        else if (note->cmsg_type == SCM_TIMESTAMP) memcpy(&arrived, CMSG_DATA(note), sizeof arrived);
    }
    PyObject *datagram = PyTuple_New(4), *parts[] = {
        PyBytes_FromStringAndSize(slots[n].data, inbox[n].msg_len),
        address_of(&slots[n].peer, header->msg_namelen),
        PyFloat_FromDouble(arrived.tv_sec + arrived.tv_usec / 1e6),
        called ? PyBytes_FromStringAndSize((char *)CMSG_DATA(called), called->cmsg_len - CMSG_LEN(0))
               : Py_NewRef(Py_None)};
    if (!(parts[0] && parts[1] && parts[2] && parts[3])) Py_CLEAR(datagram);
    for (int i = 0; i < 4; i++) {
        if (datagram) PyTuple_SET_ITEM(datagram, i, parts[i]);
        else Py_XDECREF(parts[i]);
    }
    return datagram;
}

static PyObject *receive(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "receive(descriptor, limit)");
    long descriptor = PyLong_AsLong(args[0]), left = PyLong_AsLong(args[1]);
    PyObject *datagrams = PyErr_Occurred() ? NULL : PyList_New(0);
    if (!inbox[0].msg_hdr.msg_iov) /* this thread's first call */
        for (int n = 0; n < SLOTS; n++) clear_slot(n);
    for (int got = SLOTS; datagrams && got == SLOTS && left > 0; left -= got) {
        got = recvmmsg(descriptor, inbox, left < SLOTS ? left : SLOTS, MSG_DONTWAIT, NULL);
        if (got < 0 && errno != EAGAIN && errno != EINTR && !PyList_GET_SIZE(datagrams)) {
            PyErr_SetFromErrno(PyExc_OSError);
            Py_CLEAR(datagrams);
        }
        for (int n = 0; n < got; n++) {
            PyObject *datagram = datagrams ? datagram_in(n) : NULL;
            if (!datagram || PyList_Append(datagrams, datagram)) Py_CLEAR(datagrams);
            Py_XDECREF(datagram);
            clear_slot(n);
        }
    }
    return datagrams;
}

/* Fills place n of the outbox from (data, (host, port), source). Returns 0 if that is no datagram. */
static int datagram_out(int n, PyObject *datagram) {
    if (!PyTuple_Check(datagram) || PyTuple_GET_SIZE(datagram) != 3) return 0;
    PyObject *data = PyTuple_GET_ITEM(datagram, 0), *address = PyTuple_GET_ITEM(datagram, 1);
    PyObject *source = PyTuple_GET_ITEM(datagram, 2);
    if (!PyBytes_Check(data) || !PyTuple_Check(address) || PyTuple_GET_SIZE(address) != 2) return 0;
    Py_ssize_t length;
    const char *host = PyUnicode_AsUTF8AndSize(PyTuple_GET_ITEM(address, 0), &length);
    long port = host ? PyLong_AsLong(PyTuple_GET_ITEM(address, 1)) : -1;
    if (port < 0 || port > 65535 || strlen(host) != (size_t)length) {
        PyErr_Clear();
        return 0;
    }
    Peer *peer = memset(&outgoing[n].peer, 0, sizeof *peer);
    if (inet_pton(AF_INET, host, &peer->v4.sin_addr) == 1) {
        peer->v4.sin_family = AF_INET, peer->v4.sin_port = htons(port);
    } else if (inet_pton(AF_INET6, host, &peer->v6.sin6_addr) == 1) {
        peer->v6.sin6_family = AF_INET6, peer->v6.sin6_port = htons(port);
    } else {
        return 0;
    }
    outgoing[n].vector = (struct iovec){PyBytes_AS_STRING(data), PyBytes_GET_SIZE(data)};
    struct msghdr *header = &outbox[n].msg_hdr;
    *header = (struct msghdr){.msg_name = peer, .msg_namelen = sizeof *peer,
                              .msg_iov = &outgoing[n].vector, .msg_iovlen = 1};
    if (source != Py_None) {
        size_t size = PyBytes_Check(source) ? PyBytes_GET_SIZE(source) : 0;
        int v6 = size == sizeof(struct in6_pktinfo);
        if (!v6 && size != sizeof(struct in_pktinfo)) return 0;
        header->msg_control = outgoing[n].notes, header->msg_controllen = CMSG_SPACE(size);
        struct cmsghdr *note = CMSG_FIRSTHDR(header);
        note->cmsg_len = CMSG_LEN(size);
        note->cmsg_level = v6 ? IPPROTO_IPV6 : IPPROTO_IP;
        note->cmsg_type = v6 ? IPV6_PKTINFO : IP_PKTINFO;
        memcpy(CMSG_DATA(note), PyBytes_AS_STRING(source), size);
    }
    return 1;
}

static PyObject *send_all(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || !PyList_Check(args[1]))
        return PyErr_Format(PyExc_TypeError, "send(descriptor, list of datagrams)");
    long descriptor = PyLong_AsLong(args[0]);
    PyObject *batch[SLOTS], *failed = PyErr_Occurred() ? NULL : PyList_New(0);
    for (Py_ssize_t next = 0; failed && next < PyList_GET_SIZE(args[1]);) {
        int filled = 0;
        for (; failed && filled < SLOTS && next < PyList_GET_SIZE(args[1]); next++) {
            batch[filled] = PyList_GET_ITEM(args[1], next);
            if (datagram_out(filled, batch[filled])) filled++;
            else if (PyList_Append(failed, batch[filled])) Py_CLEAR(failed);
        }
        for (int done = 0; failed && done < filled;) {
            int sent = sendmmsg(descriptor, outbox + done, filled - done, MSG_DONTWAIT);
            if (sent > 0) done += sent;
            else if (PyList_Append(failed, batch[done++])) Py_CLEAR(failed); /* only the first failed */
        }
    }
    return failed;
}

static PyObject *wait_for(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "wait(descriptor, seconds)");
    long descriptor = PyLong_AsLong(args[0]);
    double ms = PyFloat_AsDouble(args[1]) * 1000;
    if (PyErr_Occurred()) return NULL;
    struct epoll_event events[EVENTS];
    int ready, error, whole_ms = ms > 0 ? (ms < 1e9 ? (int)(ms + 0.999) : 1000000000) : 0;
    Py_BEGIN_ALLOW_THREADS
    ready = epoll_wait(descriptor, events, EVENTS, whole_ms), error = errno;
    Py_END_ALLOW_THREADS
    if (ready < 0 && error != EINTR) return errno = error, PyErr_SetFromErrno(PyExc_OSError);
    PyObject *descriptors = PyList_New(ready < 0 ? 0 : ready);
    for (int n = 0; descriptors && n < ready; n++) {
        PyObject *number = PyLong_FromLong(events[n].data.fd);
        if (number) PyList_SET_ITEM(descriptors, n, number);
        else Py_CLEAR(descriptors);
    }
    return descriptors;
}

static PyObject *read_stream(PyObject *self, PyObject *number) {
    static _Thread_local char buffer[1 << 16];
    long descriptor = PyLong_AsLong(number);
    if (descriptor == -1 && PyErr_Occurred()) return NULL;
    ssize_t size = recv(descriptor, buffer, sizeof buffer, MSG_DONTWAIT);
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) Py_RETURN_NONE;
    return PyBytes_FromStringAndSize(buffer, size < 0 ? 0 : size);
}

static PyObject *write_stream(PyObject *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || !PyBytes_Check(args[1]))
        return PyErr_Format(PyExc_TypeError, "write(descriptor, bytes)");
    long descriptor = PyLong_AsLong(args[0]);
    if (descriptor == -1 && PyErr_Occurred()) return NULL;
    ssize_t size = send(descriptor, PyBytes_AS_STRING(args[1]), PyBytes_GET_SIZE(args[1]),
                        MSG_DONTWAIT | MSG_NOSIGNAL);
    return PyLong_FromSsize_t(size < 0 ? 0 : size);
}

static PyObject *boot_clock(PyObject *self, PyObject *unused) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return PyFloat_FromDouble(now.tv_sec + now.tv_nsec / 1e9);
}

/* Python's small objects live in arenas, which are cut here from larger chunks. The rest are in
 * malloc's heap, whose new part must be advised as it grows. The GIL guards all of this. */
enum { ARENA = 1 << 20, CHUNK = 64 << 20, HUGE_PAGE = 2 << 20 };
static PyObjectArenaAllocator usual;
static char *uncut, *chunk_end, *heap_start;
static void *spare_arenas; /* each holds the address of the next */

static void *take_arena(void *unused, size_t size) {
    if (size != ARENA) return usual.alloc(usual.ctx, size);
    if (heap_start) madvise(heap_start, (char *)sbrk(0) - heap_start, MADV_HUGEPAGE);
    void *arena = spare_arenas;
    if (arena) return spare_arenas = *(void **)arena, arena;
    if (uncut == chunk_end) {
        char *chunk = usual.alloc(usual.ctx, CHUNK + HUGE_PAGE);
        if (!chunk) return NULL;
        uncut = chunk + -(uintptr_t)chunk % HUGE_PAGE, chunk_end = uncut + CHUNK;
        madvise(uncut, CHUNK, MADV_HUGEPAGE);
    }
    return (uncut += ARENA) - ARENA;
}

static void give_arena(void *unused, void *arena, size_t size) {
    if (size != ARENA) usual.free(usual.ctx, arena, size);
    else *(void **)arena = spare_arenas, spare_arenas = arena;
}

static PyObject *use_huge_pages(PyObject *self, PyObject *unused) {
    if (usual.alloc) Py_RETURN_NONE;
#ifdef __GLIBC__
    heap_start = (char *)((uintptr_t)sbrk(0) & -(uintptr_t)sysconf(_SC_PAGESIZE));
    mallopt(M_TOP_PAD, CHUNK);
    mallopt(M_TRIM_THRESHOLD, 2 * CHUNK);
    mallopt(M_MMAP_THRESHOLD, 2 * HUGE_PAGE);
#endif
    PyObject_GetArenaAllocator(&usual);
    PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){NULL, take_arena, give_arena});
    Py_RETURN_NONE;
}

/* All sessions take turns at one of OpenSSL's contexts. Among thousands, a context of its own is
 * never in the cache, and fetching it takes longer than expanding the key again. No object is made
 * while the context is in use, so the GIL guards it. */
typedef struct {
    PyObject_HEAD
    unsigned char key[KEY];
} Cipher;
static EVP_CIPHER_CTX *context;
static const Cipher *keyed_for;

static PyObject *cipher_new(PyTypeObject *type, PyObject *args, PyObject *named) {
    const unsigned char *key;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#", &key, &size)) return NULL;
    if (size != KEY) return PyErr_Format(PyExc_ValueError, "a key has %d bytes", KEY);
    Cipher *self = (Cipher *)type->tp_alloc(type, 0);
    if (self) memcpy(self->key, key, KEY);
    return (PyObject *)self;
}

static void cipher_free(Cipher *self) {
    if (keyed_for == self) keyed_for = NULL;
    OPENSSL_cleanse(self->key, KEY);
    Py_TYPE(self)->tp_free(self);
}

/* The tag is written when sealing, and checked when opening. Returns whether all went well. */
static int run_gcm(const Cipher *cipher, int sealing, const void *header, const void *in,
                   void *out, int size, void *tag) {
    unsigned char nonce[NONCE] = {0};
    int length;
    memcpy(nonce, header, HEADER);
    const unsigned char *key = cipher == keyed_for ? NULL : cipher->key;
    keyed_for = EVP_CipherInit_ex(context, NULL, NULL, key, nonce, sealing) == 1 ? cipher : NULL;
    return keyed_for &&
           (!size || EVP_CipherUpdate(context, out, &length, in, size) == 1) &&
           (sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, TAG, tag) == 1) &&
           EVP_CipherFinal_ex(context, (unsigned char *)out + size, &length) == 1 &&
           (!sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, TAG, tag) == 1);
}

static PyObject *cipher_seal(Cipher *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 3 || !PyBytes_Check(args[2]) || PyBytes_GET_SIZE(args[2]) > UINT16_MAX)
        return PyErr_Format(PyExc_TypeError, "seal(connection id, number, a datagram's bytes)");
    uint32_t header[2];
    for (int i = 0; i < 2; i++) {
        unsigned long long word = PyLong_AsUnsignedLongLong(args[i]);
        if (PyErr_Occurred()) return NULL;
        /* A number that wrapped round would use a nonce again. */
        if (word > UINT32_MAX) return PyErr_Format(PyExc_OverflowError, "over 32 bits");
        header[i] = htonl(word);
    }
    int size = PyBytes_GET_SIZE(args[2]);
    PyObject *packet = PyBytes_FromStringAndSize(NULL, HEADER + size + TAG);
    if (!packet) return NULL;
    char *body = (char *)memcpy(PyBytes_AS_STRING(packet), header, HEADER) + HEADER;
    if (run_gcm(self, 1, header, PyBytes_AS_STRING(args[2]), body, size, body + size))
        return packet;
    Py_DECREF(packet);
    return PyErr_Format(PyExc_RuntimeError, "OpenSSL cannot seal a packet");
}

static PyObject *cipher_open(Cipher *self, PyObject *packet) {
    if (!PyBytes_Check(packet)) return PyErr_Format(PyExc_TypeError, "a packet is bytes");
    Py_ssize_t size = PyBytes_GET_SIZE(packet) - HEADER - TAG;
    if (size < 0 || size > UINT16_MAX) Py_RETURN_NONE;
    char *header = PyBytes_AS_STRING(packet), *body = header + HEADER;
    PyObject *payload = PyBytes_FromStringAndSize(NULL, size);
    if (!payload || run_gcm(self, 0, header, body, PyBytes_AS_STRING(payload), size, body + size))
        return payload;
    Py_DECREF(payload);
    Py_RETURN_NONE;
}

#define METHOD(name, function, flags) {name, (PyCFunction)(void (*)(void))function, flags, NULL}

static PyTypeObject CipherType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "hivewise._packets.Cipher",
    .tp_basicsize = sizeof(Cipher),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = cipher_new,
    .tp_dealloc = (destructor)cipher_free,
    .tp_methods = (PyMethodDef[]){
        METHOD("seal", cipher_seal, METH_FASTCALL), METHOD("open", cipher_open, METH_O), {NULL}},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "hivewise._packets",
    .m_size = -1,
    .m_methods = (PyMethodDef[]){
        METHOD("receive", receive, METH_FASTCALL), METHOD("send", send_all, METH_FASTCALL),
        METHOD("wait", wait_for, METH_FASTCALL), METHOD("read", read_stream, METH_O),
        METHOD("write", write_stream, METH_FASTCALL), METHOD("clock", boot_clock, METH_NOARGS),
        METHOD("use_huge_pages", use_huge_pages, METH_NOARGS), {NULL}},
};

PyMODINIT_FUNC PyInit__packets(void) {
    context = EVP_CIPHER_CTX_new();
    if (!context || EVP_EncryptInit_ex(context, EVP_aes_128_gcm(), NULL, NULL, NULL) != 1)
        return PyErr_Format(PyExc_ImportError, "OpenSSL cannot set up AES-GCM");
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &CipherType)) Py_CLEAR(module);
    return module;
}
