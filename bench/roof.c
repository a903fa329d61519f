/* The least that a hub could do for a question: receive, decrypt, look up, encrypt, send.
 * roof DESCRIPTOR. bench/yardsticks.py builds and asks it, and hands it a bound socket. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <openssl/evp.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BATCH = 64, HEADER = 8, TAG = 16, ID = 8, QUESTION = 44, REPLY = 128, CONTEXTS = 1 << 16 };
static unsigned char answers[CONTEXTS][REPLY - ID], packets[BATCH][HEADER + REPLY + TAG];

/* In place. With no key it goes on with the last. */
static int run_gcm(EVP_CIPHER_CTX *gcm, unsigned char *key, int sealing, unsigned char *packet, int size) {
    unsigned char nonce[12] = {0}, *text = packet + HEADER;
    int length;
    EVP_CipherInit_ex(gcm, NULL, NULL, key, memcpy(nonce, packet, HEADER), sealing);
    EVP_CipherUpdate(gcm, text, &length, text, size);
    if (!sealing) EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_SET_TAG, TAG, text + size);
    if (EVP_CipherFinal_ex(gcm, text + size, &length) != 1) return 0;
    return !sealing || EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_GET_TAG, TAG, text + size);
}

int main(int count, char **arguments) {
    int descriptor = atoi(arguments[1]);
    struct sockaddr_in peers[BATCH];
    struct iovec vectors[BATCH];
    struct mmsghdr messages[BATCH];
    EVP_CIPHER_CTX *gcm = EVP_CIPHER_CTX_new();
    EVP_EncryptInit_ex(gcm, EVP_aes_128_gcm(), NULL, NULL, NULL);
    for (int context = 0; context < CONTEXTS; context++)
        for (int at = 0; at < REPLY - ID; at++) answers[context][at] = at % 2 ? context : context >> 8;
    for (int n = 0; n < BATCH; n++) {
        vectors[n] = (struct iovec){packets[n], sizeof packets[n]};
        messages[n].msg_hdr = (struct msghdr){&peers[n], sizeof peers[n], &vectors[n], 1};
    }
    for (;;) {
        int got = recvmmsg(descriptor, messages, BATCH, MSG_DONTWAIT, NULL);
        for (int n = 0; n < got; n++) {
            unsigned char key[16], *packet = packets[n], *asked = packet + HEADER + ID;
            if (!run_gcm(gcm, memset(key, packet[3], sizeof key), 0, packet, QUESTION)) return 1;
            memcpy(asked, answers[asked[0] << 8 | asked[1]], REPLY - ID);
            packet[0] ^= 1; /* the other direction has other nonces */
            run_gcm(gcm, NULL, 1, packet, REPLY);
        }
        if (got > 0) sendmmsg(descriptor, messages, got, 0);
        else usleep(200);
    }
}
